#include "fleet/rotation/publication.hpp"

#include <fmt/format.h>

#include "fleet/nodes/shell_command.hpp"

namespace syntick {
namespace {

constexpr int64_t kUnattendedPublicationTimeoutMs = 20'000;

// Thrown to end a publish command whose keyring is no longer the master copy.
struct PublicationSuperseded : std::exception {};

}  // namespace

Keyring publish_master_copy(const MasterCopy& master, const Publication& publication) {
  const std::string node_names = fmt::to_string(fmt::join(get_node_names(publication.nodes), " "));
  Keyring published;
  while (published != master.read_keyring()) {
    const FileDescriptor publication_lock = master.lock_publications();
    published = master.read_keyring();
    const auto check_progress = [&] {
      if (master.read_keyring() != published) throw PublicationSuperseded();
      publication.on_wait(published);
    };
    try {
      run_shell_command(
          {.description = "the publish command",
           .text = publication.command,
           .variables = {{"SYNTICK_KEYRING", master.get_path()},
                         {"SYNTICK_GENERATION", std::to_string(published.generation)},
                         {"SYNTICK_NODES", node_names}},
           .timeout_ms = publication.is_unattended ? kUnattendedPublicationTimeoutMs : kShellCommandTimeoutMs,
           .waits_for_background_jobs = !publication.is_unattended,
           .may_use_terminal = !publication.is_unattended,
           .on_wait = check_progress});
    } catch (const PublicationSuperseded&) {
      continue;
    }
  }
  return published;
}

}  // namespace syntick
