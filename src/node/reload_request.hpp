// A reload whose result the sender learns. The request is a SIGHUP whose value names an abstract Unix socket,
// to which the daemon sends the result. A plain SIGHUP has the value 0, and gets no reply.
#pragma once

#include <sys/types.h>

#include <string>

namespace syntick {

// Returns why the daemon refused the reload, or an empty string. Throws if it does not reply.
std::string request_reload(pid_t process_id);

// `signal_value` is the SIGHUP's si_int. `error` is empty if the reload succeeded. Never blocks or throws.
void send_reload_result(int signal_value, std::string_view error);

}  // namespace syntick
