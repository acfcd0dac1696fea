// syntick-lab application --service ADDR:PORT... [--max-connections N] [--count-file PATH]
//
// Serves the game protocol on kernel sockets, in a lab namespace. Several processes may share the services.
//
// Commands:
//   {"command":"stats"}
// Events:
//   {"event":"listening"}
//   {"event":"stats","counters":{"accepted":N,"refused":N,"with_data":N}}
#pragma once

namespace CLI {
class App;
}

namespace syntick::lab {

void add_application_command(CLI::App& app);

}  // namespace syntick::lab
