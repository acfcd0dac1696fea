// The input is a TOML document, read as a configuration file and as a keyring. Any exception other than
// InputError is a failure.
#include "base/toml.hpp"
#include "fuzz/fuzzer.hpp"
#include "keyring/file.hpp"
#include "support/keyrings.hpp"

namespace syntick::test {
namespace {

// Every secret in the corpus repeats this.
constexpr std::string_view kSecretFragment = "5ec2e75ec2e7";

void check_document(std::string_view text) {
  try {
    parse_toml(text, "input");
  } catch (const InputError& error) {
    check_property(std::string_view(error.what()).starts_with("input"), "an error names the source");
  }
}

std::optional<Keyring> try_parse_keyring(std::string_view text) {
  try {
    return parse_keyring(text, "input");
  } catch (const InputError& error) {
    check_property(std::string_view(error.what()).find(kSecretFragment) == std::string_view::npos,
                   "an error does not quote a secret");
    return std::nullopt;
  }
}

void check_keyring(const Keyring& keyring) {
  check_property(try_parse_keyring(format_keyring(keyring)) == keyring, "formatting preserves a keyring");
  const uint32_t count = make_state(keyring).get_live_keys(read_clock(kSlotStartMs)).count;
  check_property(count == kMaxLiveSlots || count == kMaxLiveKeys, "each live key has three live slots");
}

}  // namespace
}  // namespace syntick::test

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  syntick::test::check_document(text);
  if (const auto keyring = syntick::test::try_parse_keyring(text)) syntick::test::check_keyring(*keyring);
  return 0;
}
