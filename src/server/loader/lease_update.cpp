#include "server/loader/lease_update.hpp"

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <memory>
#include <thread>

#include "base/clock.hpp"
#include "base/system_call.hpp"
#include "keyring/derive.hpp"
#include "lease/lease_access.hpp"
#include "lease/lease_writer.hpp"
#include "server/loader/attachment.hpp"
#include "server/loader/injector.hpp"
#include "server/loader/peer_namespaces.hpp"
#include "server/loader/programs.hpp"

namespace syntick::server {
namespace {

// Empty also if the interface has just been deleted, or the kernel lacks tcx, as a filter's may.
std::vector<FileDescriptor> try_open_programs(uint32_t interface_index) try {
  return open_steering_programs(interface_index);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_device && error.code() != std::errc::no_such_file_or_directory &&
      error.code() != std::errc::invalid_argument)
    throw;
  return {};
}

// A paused process rereads its source when it resumes, and then writes its own lease.
bool is_process_running(uint32_t interface_index, SharedState* state) {
  constexpr int64_t kMinPauseMs = 2000;
  return has_server_process(interface_index) &&
         (state == nullptr || get_boot_time_ms() - std::atomic_ref(state->heartbeat_ms).load() < kMinPauseMs);
}

// Takes no lock, which would fail a start. A starting process loads its programs before it writes a lease.
bool update_lease(uint32_t interface_index, const Keyring& keyring, std::span<const std::string> fingerprints,
                  bool may_be_late) {
  const std::vector<FileDescriptor> programs = try_open_programs(interface_index);
  if (programs.empty()) return false;
  const std::shared_ptr<SharedState> state = map_program_state(programs[0].get());
  if (is_process_running(interface_index, state.get())) return false;
  if (state == nullptr)
    throw std::runtime_error(
        "the attached programs are from another version, and keep their keys; start `syntick server`");
  if (may_be_late && !is_rotation_behind(read_leased_keys(state->leases, get_boot_time_ms()), keyring))
    return false;
  const KeyLease& lease = state->leases.leases[state->leases.version % 2];
  return std::ranges::count(fingerprints, format_fingerprint(Fingerprint{lease.issuer_fingerprint})) != 0 &&
         !is_process_running(interface_index, state.get()) &&
         replace_leased_keys(keyring, read_lease_clocks(), state->leases);
}

// Of the calling thread's network namespace. Appends the names of the updated interfaces to `names`.
void update_interfaces(const Keyring& keyring, std::span<const std::string> fingerprints, bool may_be_late,
                       std::vector<std::string>& names) {
  const std::unique_ptr<struct if_nameindex, void (*)(struct if_nameindex*)> interfaces(if_nameindex(),
                                                                                        if_freenameindex);
  check_system_call(interfaces ? 0 : -1, "cannot list the network interfaces");
  for (const auto* entry = interfaces.get(); entry->if_index != 0; ++entry) {
    if (update_lease(entry->if_index, keyring, fingerprints, may_be_late)) names.emplace_back(entry->if_name);
  }
}

}  // namespace

std::vector<std::string> update_unattended_leases(const Keyring& keyring,
                                                  std::vector<std::string> replaced_fingerprints,
                                                  bool may_be_late) {
  for (const BaseKey& key : keyring.keys)
    replaced_fingerprints.push_back(format_fingerprint(derive_fingerprint(key)));
  std::vector<std::string> names;
  std::exception_ptr error;  // one server's failure must not leave the others their old keys
  const auto update_namespace = [&](const FileDescriptor* peer) {
    try {
      if (peer != nullptr)
        check_system_call(setns(peer->get(), CLONE_NEWNET), "cannot enter a container's network namespace");
      update_interfaces(keyring, replaced_fingerprints, may_be_late, names);
    } catch (const std::exception&) {
      error = std::current_exception();
    }
  };
  update_namespace(nullptr);
  // The caller's thread stays in its namespace.
  for (const FileDescriptor& peer : open_peer_namespaces()) std::thread(update_namespace, &peer).join();
  if (error) std::rethrow_exception(error);
  return names;
}

}  // namespace syntick::server
