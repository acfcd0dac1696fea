#include <algorithm>
#include <map>

#include "base/errors.hpp"
#include "base/log.hpp"
#include "cli/commands.hpp"
#include "cli/fleet_flags.hpp"
#include "cli/keyring_printer.hpp"
#include "keyring/file.hpp"

namespace syntick {
namespace {

// Fleet parameters that override those of the present key, or the defaults.
struct ParameterFlags {
  std::optional<int64_t> mss;
  std::optional<int64_t> window;
  std::optional<int64_t> window_scale;
  std::optional<int64_t> validity_s;
  std::optional<int64_t> max_clock_skew_s;
  std::map<uint8_t, bool> option_states;  // by OptionParameter::option

  void add_flags(CLI::App& command) {
    const auto add_flag = [&](const char* name, std::optional<int64_t>& value, const char* description,
                              int64_t minimum, int64_t maximum) {
      add_integer_flag(command, name, value, description, minimum, maximum)->group("Fleet parameters");
    };
    add_flag("--mss", mss, "Servers' MSS for IPv4; IPv6 is 20 less (initially 1460)", kMinFleetMss,
             kMaxFleetMss);
    add_flag("--window", window, "Window in a SYN-ACK, in bytes (initially 16384)", kMinFleetWindow,
             UINT16_MAX);
    add_flag("--window-scale", window_scale, "Servers' window scale (initially 7)", 0, kMaxFleetWindowScale);
    add_flag("--validity-s", validity_s, "Minimum lifetime of a cookie (initially 120)", 1,
             kMaxValiditySeconds);
    add_flag("--max-clock-skew-s", max_clock_skew_s,
             "Largest difference between two nodes' clocks (initially 5)", 1, kMaxClockSkewSeconds);
    for (const OptionParameter& parameter : kOptionParameters) {
      std::string name = fmt::format("--{}", parameter.name);
      std::ranges::replace(name, '_', '-');
      const auto parse_state = [this, &parameter](const std::string& text) {
        if (text != "on" && text != "off")
          throw InputError(fmt::format("expected on or off, got '{}'", text));
        option_states[parameter.option] = text == "on";
      };
      add_parsed_flag(
          command, name, "on|off",
          fmt::format("Must be off if a server has net.ipv4.tcp_{}=0 (initially on)", parameter.name),
          parse_state)
          ->group("Fleet parameters");
    }
  }

  FleetParameters apply_to(const FleetParameters& base) const {
    uint8_t disabled_options = base.server.disabled_options;
    for (const auto& [option, is_enabled] : option_states)
      disabled_options = is_enabled ? disabled_options & ~option : disabled_options | option;
    return {.server = {.mss = static_cast<uint16_t>(mss.value_or(base.server.mss)),
                       .window = static_cast<uint16_t>(window.value_or(base.server.window)),
                       .window_scale = static_cast<uint8_t>(window_scale.value_or(base.server.window_scale)),
                       .disabled_options = disabled_options},
            .validity_s = static_cast<uint32_t>(validity_s.value_or(base.validity_s)),
            .max_clock_skew_s = static_cast<uint32_t>(max_clock_skew_s.value_or(base.max_clock_skew_s))};
  }
};

struct KeysFlags {
  FleetFlags fleet;
  ParameterFlags parameters;
  std::string fleet_id;
  std::optional<int64_t> generation;
  std::string publish_command;
  std::optional<int64_t> timeout_s;
  std::optional<int64_t> rotation_time_ms;
  bool is_emergency = false;
  bool ignores_inventory = false;
};

constexpr int64_t kDefaultTimeoutSeconds = 300;

void run_init(const KeysFlags& flags) {
  const std::string& path = flags.fleet.keyring_path;
  if (std::filesystem::exists(std::filesystem::symlink_status(path))) {
    try {
      read_keyring_file(path);
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format(
          "{} already exists, but is no usable keyring ({}); restore the master copy, or move the file away "
          "and repeat this command",
          path, error.what()));
    }
    throw std::runtime_error(
        fmt::format("{} already exists; change its key with `syntick keys rotate`", path));
  }
  Keyring keyring = generate_keyring(flags.parameters.apply_to({}));
  if (!flags.fleet_id.empty()) keyring.fleet_id = flags.fleet_id;
  keyring.generation = flags.generation.value_or(1);
  write_keyring_file(path, keyring, WriteMode::kCreate);
  MasterCopy(path).discard_record();
  KeyringPrinter(flags.fleet.prints_json).report_keyring("init", keyring);
}

RotationOptions make_rotation_options(const KeysFlags& flags, bool uses_inventory) {
  flags.fleet.read_master_copy();
  Inventory inventory = uses_inventory ? flags.fleet.read_inventory() : Inventory{};
  if (!flags.publish_command.empty()) inventory.publish_command = flags.publish_command;
  return {
      .keyring_path = flags.fleet.keyring_path,
      .inventory = std::move(inventory),
      .timeout_ms = flags.timeout_s.value_or(kDefaultTimeoutSeconds) * 1000,
      .change_parameters = [&flags](const FleetParameters& base) { return flags.parameters.apply_to(base); },
      .rotation_time_ms = flags.rotation_time_ms};
}

Rotator make_rotator(const KeysFlags& flags, bool uses_inventory, KeyringPrinter& printer) {
  RotationOptions options = make_rotation_options(flags, uses_inventory);
  if (!uses_inventory) {
    log_warning("without an inventory no node is checked; each must hold this keyring before the next step");
  } else if (options.inventory.publish_command.empty()) {
    log_warning("{} has no publish_command; something else must copy each step of {} to the nodes' sources",
                flags.fleet.inventory_path, flags.fleet.keyring_path);
  }
  return {std::move(options), printer};
}

// Whoever rotates with other tooling has no inventory.
bool has_inventory(const KeysFlags& flags, const CLI::Option& inventory) {
  return !flags.ignores_inventory &&
         (inventory.count() > 0 || std::filesystem::exists(flags.fleet.inventory_path));
}

void run_publish(const KeysFlags& flags) {
  RotationOptions options = make_rotation_options(flags, true);
  if (options.inventory.publish_command.empty()) {
    throw InputError(fmt::format("no publish command; pass --publish-command or set publish_command in {}",
                                 flags.fleet.inventory_path));
  }
  KeyringPrinter printer(flags.fleet.prints_json);
  Rotator(std::move(options), printer).run_publication();
}

CLI::App& add_subcommand(CLI::App& keys, std::string_view name, const char* description, KeysFlags& flags) {
  CLI::App& command = *keys.add_subcommand(std::string(name), description);
  flags.fleet.add_keyring_flag(command);
  flags.fleet.add_json_flag(command);
  return command;
}

// Returns --inventory.
CLI::Option* add_publish_flags(CLI::App& command, KeysFlags& flags) {
  CLI::Option* inventory = flags.fleet.add_inventory_flags(command);
  command
      .add_option("--publish-command", flags.publish_command, "Copies $SYNTICK_KEYRING to the nodes' sources")
      ->type_name("COMMAND");
  return inventory;
}

// Returns --inventory.
CLI::Option* add_rollout_flags(CLI::App& command, KeysFlags& flags) {
  add_timeout_flag(command, flags.timeout_s, "Seconds to wait for the nodes at each step (default 300)");
  CLI::Option* inventory = add_publish_flags(command, flags);
  command
      .add_flag("--no-inventory", flags.ignores_inventory,
                "Check no node, even if the default inventory exists")
      ->excludes(inventory);
  return inventory;
}

void add_publish_command(CLI::App& keys, KeysFlags& flags) {
  CLI::App& command = add_subcommand(keys, "publish", "Copy the keyring to the nodes' sources", flags);
  add_publish_flags(command, flags);
  command.callback([&flags] { run_publish(flags); });
}

void add_init_command(CLI::App& keys, KeysFlags& flags) {
  CLI::App& command = add_subcommand(keys, "init", "Create a keyring; never overwrites", flags);
  command.add_option("--fleet-id", flags.fleet_id, "To replace a lost master copy: the running fleet's id");
  add_integer_flag(command, "--generation", flags.generation,
                   "To replace a lost master copy: the running fleet's generation", 1, INT32_MAX);
  flags.parameters.add_flags(command);
  command.callback([&flags] { run_init(flags); });
}

void add_step_command(CLI::App& keys, RotationStep step, const char* description, KeysFlags& flags) {
  CLI::App& command = add_subcommand(keys, get_name(step), description, flags);
  CLI::Option* inventory = add_rollout_flags(command, flags);
  if (step == RotationStep::kStage) flags.parameters.add_flags(command);
  if (step == RotationStep::kRetire) {
    add_integer_flag(command, "--rotation-time-ms", flags.rotation_time_ms,
                     "Unix time at which the old key's last window starts (default: now plus the skew)", 0,
                     int64_t{1} << 52)
        ->excludes(inventory);
  }
  command.callback([&flags, step, inventory] {
    const bool uses_inventory = has_inventory(flags, *inventory);
    if (uses_inventory && flags.rotation_time_ms) {
      throw InputError(fmt::format("--rotation-time-ms needs --no-inventory, since {} exists",
                                   flags.fleet.inventory_path));
    }
    KeyringPrinter printer(flags.fleet.prints_json);
    make_rotator(flags, uses_inventory, printer).run_step(step);
  });
}

void add_rotate_command(CLI::App& keys, KeysFlags& flags) {
  CLI::App& command = add_subcommand(keys, "rotate", "Run or resume all four steps across the fleet", flags);
  CLI::Option* inventory = add_rollout_flags(command, flags);
  command.add_flag("--emergency", flags.is_emergency,
                   "For a leaked secret: replace all keys at once, failing the handshakes in flight");
  flags.parameters.add_flags(command);
  command.callback([&flags, inventory] {
    if (flags.ignores_inventory && !flags.is_emergency) {
      throw InputError("--no-inventory needs --emergency, or a single step such as `syntick keys stage`");
    }
    const bool uses_inventory = !flags.is_emergency || has_inventory(flags, *inventory);
    KeyringPrinter printer(flags.fleet.prints_json);
    Rotator rotator = make_rotator(flags, uses_inventory, printer);
    flags.is_emergency ? rotator.run_emergency_rotation() : rotator.run_rotation();
  });
}

}  // namespace

void add_keys_command(CLI::App& app) {
  const auto flags = std::make_shared<KeysFlags>();
  CLI::App& keys = *app.add_subcommand("keys", "Create, publish and rotate the fleet's keyring");
  keys.require_subcommand(1);
  add_init_command(keys, *flags);
  add_subcommand(keys, "show", "Print the generation, fingerprints and fleet parameters", *flags)
      .callback([flags] {
        KeyringPrinter(flags->fleet.prints_json).report_keyring("show", flags->fleet.read_master_copy());
      });
  add_publish_command(keys, *flags);
  add_rotate_command(keys, *flags);
  add_step_command(keys, RotationStep::kStage, "Step 1: add a new key that only validates", *flags);
  add_step_command(keys, RotationStep::kActivate, "Step 2: issue cookies with the new key", *flags);
  add_step_command(keys, RotationStep::kRetire, "Step 3: set the old key's expiry", *flags);
  add_step_command(keys, RotationStep::kPurge, "Step 4: delete the expired key", *flags);
}

}  // namespace syntick
