#include "node/check_command.hpp"

#include <algorithm>
#include <filesystem>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/json.hpp"
#include "base/toml.hpp"

namespace syntick {
namespace {

struct CheckArguments {
  std::vector<FileFormat> formats;
  std::string path;
  std::string role;
  bool checks_host = false;
  bool prints_json = false;
};

// A file named ROLE.toml has that role, as it does for the systemd units. Any other has the format that knows
// the most of its keys; the name breaks a tie, because a server's keys are all a filter's too.
const FileFormat& select_format(const CheckArguments& arguments) {
  const std::string stem = std::filesystem::path(arguments.path).stem();
  const auto named_format =
      std::ranges::find(arguments.formats, arguments.role.empty() ? stem : arguments.role, &FileFormat::role);
  if (named_format != arguments.formats.end()) return *named_format;

  const TomlValue root = read_toml_file(arguments.path, {.contains_secrets = true});  // it may be a keyring
  return *std::ranges::max_element(arguments.formats, {}, [&](const FileFormat& format) {
    return std::pair(std::ranges::count_if(root.get_members(), format.has_key, &TomlValue::get_key),
                     stem.find(format.role) != std::string::npos);
  });
}

void run_check(const CheckArguments& arguments) try {
  const FileFormat& format = select_format(arguments);
  format.load_file(arguments.path);
  if (arguments.checks_host && !format.check_host) {
    throw InputError(fmt::format("--host needs a filter's or a server's configuration, not the {} {}",
                                 format.description, arguments.path));
  }
  const std::optional<HostCheck> host =
      arguments.checks_host ? std::optional(format.check_host()) : std::nullopt;
  if (arguments.prints_json) {
    nlohmann::json result = {{"file", arguments.path}, {"valid", true}, {"role", format.role}};
    if (host) result["host"] = host->to_json();
    print_json_line(result);
  } else {
    fmt::print("{}: valid {}\n{}", arguments.path, format.description, host ? host->format_text() : "");
  }
  if (host && !host->are_all_protectable()) throw CLI::RuntimeError(kExitFailure);
} catch (const InputError& error) {
  if (arguments.prints_json) {
    print_json_line({{"file", arguments.path}, {"valid", false}, {"error", error.what()}});
  }
  throw;
}

}  // namespace

void add_check_command(CLI::App& app, std::vector<FileFormat> formats) {
  std::vector<std::string> roles;
  for (const FileFormat& format : formats) roles.push_back(format.role);

  const auto arguments = std::make_shared<CheckArguments>();
  arguments->formats = std::move(formats);
  CLI::App& check =
      *app.add_subcommand("check", "Validate a file, and with --host this host, without starting a node");
  check.add_option("file,--config", arguments->path, "The file to validate")->type_name("FILE");
  check.add_option("--role", arguments->role, "What the file is for (default: from its name or keys)")
      ->check(CLI::IsMember(roles));
  check.add_flag("--host", arguments->checks_host,
                 "Also say whether this host can protect each service, and the fix. Affects no client");
  check.add_flag("--json", arguments->prints_json, "Print the result as JSON");
  check.callback([arguments] {
    if (arguments->path.empty()) throw CLI::RequiredError("a file");  // required() would name --config
    run_check(*arguments);
  });
}

}  // namespace syntick
