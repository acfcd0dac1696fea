#include "node/option_set.hpp"

#include <algorithm>
#include <filesystem>
#include <set>

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/endpoint.hpp"
#include "base/log.hpp"
#include "base/toml.hpp"

namespace syntick {
namespace {

std::string to_key(std::string_view name) {
  std::string key(name);
  std::ranges::replace(key, '-', '_');
  return key;
}

void parse_flag_value(const Option& option, const std::string& text) {
  try {
    option.parse(std::string(trim_whitespace(text)));
  } catch (const InputError& error) {
    throw InputError(fmt::format("--{}: {}", option.name, error.what()));
  }
}

void parse_config_value(const Option& option, const TomlValue& value) {
  const std::string& text = value.get_scalar_text();
  try {
    option.parse(text);
  } catch (const InputError& error) {
    value.throw_error(error.what());
  }
}

std::vector<std::string> get_texts(const std::vector<const TomlValue*>& values) {
  std::vector<std::string> texts;
  texts.reserve(values.size());
  for (const TomlValue* value : values) texts.push_back(value->get_scalar_text());
  return texts;
}

std::vector<const TomlValue*> list_values(const Option& option, const TomlValue& value) {
  if (!option.is_repeatable || value.get_type() != TomlValue::Type::kArray) return {&value};
  if (value.get_elements().empty()) value.throw_error("the array is empty; add a value or remove the key");
  std::vector<const TomlValue*> values;
  for (const TomlValue& element : value.get_elements()) values.push_back(&element);
  return values;
}

// An absent key equals one that spells out the default.
bool are_equivalent(const Option& option, std::vector<std::string> left, std::vector<std::string> right) {
  for (auto* texts : {&left, &right}) {
    if (texts->empty()) texts->push_back(option.default_text);
  }
  return left == right;
}

}  // namespace

Option& OptionSet::add_option(std::string name, std::string value_name, std::string help,
                              Option::Parser parse) {
  std::string key = to_key(name);
  entries_.push_back(
      {{std::move(name), std::move(value_name), std::move(help), std::move(parse)}, std::move(key)});
  return entries_.back().option;
}

Option& OptionSet::add_string(std::string name, const std::string& value_name, std::string help,
                              std::string& target) {
  Option& option = add_option(
      std::move(name), value_name, std::move(help), [value_name, &target](const std::string& text) {
        if (text.empty()) throw InputError(fmt::format("expected {}, got an empty string", value_name));
        target = text;
      });
  option.default_text = target;
  return option;
}

Option& OptionSet::add_endpoint(std::string name, std::string help, Endpoint& target) {
  Option& option = add_option(std::move(name), "ADDR:PORT", std::move(help),
                              [&target](const std::string& text) { target = parse_endpoint(text); });
  if (target != Endpoint{}) option.default_text = format_endpoint(target);
  return option;
}

Option& OptionSet::add_endpoint(std::string name, std::string help, std::optional<Endpoint>& target) {
  return add_option(std::move(name), "ADDR:PORT", std::move(help),
                    [&target](const std::string& text) { target = parse_endpoint(text); });
}

Option& OptionSet::add_flag(std::string name, std::string help, bool& target) {
  Option& option = add_option(std::move(name), "", std::move(help), [&target](const std::string& text) {
    if (text != "true" && text != "false")
      throw InputError(fmt::format("expected true or false, got \"{}\"", text));
    target = text == "true";
  });
  option.default_text = target ? "true" : "false";
  return option;
}

void OptionSet::add_obsolete_option(const std::string& name, std::string reason) {
  Option& option = add_option(name, "VALUE", "", [name, reason = std::move(reason)](const std::string&) {
    log_warning("ignoring {}: {}; remove it", to_key(name), reason);
  });
  option.is_hidden = true;
  option.reset_target = [] { return [] {}; };
}

void OptionSet::add_validator(std::function<void()> validate) { validators_.push_back(std::move(validate)); }

void OptionSet::add_flags(CLI::App& command) {
  for (Entry& entry : entries_) {
    const Option& option = entry.option;
    const std::string flag = "--" + option.name;
    std::string help = option.help;
    if (option.is_required) help += " (required)";
    if (option.is_repeatable) help += " (repeatable)";
    if (!option.is_required && !option.default_text.empty() && !option.value_name.empty())
      help += " (default: " + option.default_text + ")";

    CLI::Option* added = option.value_name.empty()
                             ? command.add_flag(flag, std::as_const(help))
                             : command.add_option(flag)->description(help)->type_name(option.value_name);
    added->multi_option_policy(option.is_repeatable ? CLI::MultiOptionPolicy::TakeAll
                                                    : CLI::MultiOptionPolicy::Throw);
    if (option.is_hidden) added->group("");
    added->each([&entry](const std::string& text) { entry.flag_values.push_back(text); });
  }
}

void OptionSet::load(const TomlValue* config) {
  const auto values = find_config_values(config);
  for (size_t index = 0; index < entries_.size(); ++index) {
    Entry& entry = entries_[index];
    entry.config_values = get_texts(values[index]);
    for (const TomlValue* value : values[index]) parse_config_value(entry.option, *value);
    for (const std::string& text : entry.flag_values) parse_flag_value(entry.option, text);
  }
  run_validators(config);
}

void OptionSet::load_file(const std::string& path) {
  const TomlValue config = read_toml_file(path);
  load(&config);
  config_path_ = path;
}

std::vector<std::string> OptionSet::reload_file(const std::function<void()>& apply) {
  // A pipe, such as a shell's process substitution, cannot be read twice.
  if (config_path_.empty() || std::filesystem::is_other(config_path_)) return {};
  const TomlValue config = read_toml_file(config_path_);
  const auto values = find_config_values(&config);
  std::vector<std::string> changed_keys;
  std::vector<std::function<void()>> undo_steps;
  try {
    for (size_t index = 0; index < entries_.size(); ++index) {
      Entry& entry = entries_[index];
      if (are_equivalent(entry.option, entry.config_values, get_texts(values[index]))) continue;
      if (!entry.option.reset_target) {
        config.throw_error(
            fmt::format("{} cannot be reloaded; restart the daemon, or undo the change", entry.key));
      }
      changed_keys.push_back(entry.key);
      undo_steps.push_back(entry.option.reset_target());
      undo_steps.emplace_back([&entry, previous = entry.config_values] { entry.config_values = previous; });
      entry.config_values = get_texts(values[index]);
      for (const TomlValue* value : values[index]) parse_config_value(entry.option, *value);
    }
    if (changed_keys.empty()) return {};
    run_validators(&config);
    apply();
  } catch (...) {
    for (const auto& undo : undo_steps) undo();
    throw;
  }
  return changed_keys;
}

void OptionSet::run_validators(const TomlValue* config) const {
  for (const Entry& entry : entries_) {
    if (!entry.option.is_required || !entry.config_values.empty() || !entry.flag_values.empty()) continue;
    const std::string problem =
        fmt::format("{0} is required; pass --{1} {2} or set {0} = \"{2}\" in the --config file", entry.key,
                    entry.option.name, entry.option.value_name);
    if (config != nullptr) config->throw_error(problem);
    throw InputError(problem);
  }
  try {
    for (const auto& validate : validators_) validate();
  } catch (const InputError& error) {
    if (config != nullptr) config->throw_error(error.what());
    throw;
  }
}

bool OptionSet::has_key(std::string_view key) const {
  return std::ranges::find(entries_, to_key(key), &Entry::key) != entries_.end();
}

std::vector<std::vector<const TomlValue*>> OptionSet::find_config_values(const TomlValue* config) const {
  std::vector<std::vector<const TomlValue*>> values(entries_.size());
  if (config == nullptr) return values;
  std::set<std::string> seen_keys;
  for (const TomlValue& member : config->get_members()) {
    const std::string key = to_key(member.get_key());
    const auto entry = std::ranges::find(entries_, key, &Entry::key);
    if (entry == entries_.end()) {
      if (member.get_type() == TomlValue::Type::kTable) {
        member.throw_error("unknown table; remove the header, because all keys are at the top level");
      }
      std::vector<std::string_view> keys;
      for (const Entry& known : entries_) keys.push_back(known.key);
      member.throw_error("unknown key; " + suggest_name(key, keys));
    }
    if (!seen_keys.insert(key).second)
      member.throw_error("set twice, with dashes and with underscores; remove one");
    if (entry->flag_values.empty()) values[entry - entries_.begin()] = list_values(entry->option, member);
  }
  return values;
}

}  // namespace syntick
