#include "server/firewall/nftables_interpreter.hpp"

#include <netinet/in.h>

#include <linux/netfilter.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nf_tables.h>

#include <array>

#include "cookie/cookie.hpp"
#include "packet/checksum.hpp"
#include "packet/ethernet.hpp"
#include "server/firewall/extensions.hpp"

namespace syntick::firewall {
namespace {

// A byte of a register or header. The lows and the highs of a field's bytes bound it as a big-endian number.
struct Byte {
  uint8_t low = 0;
  uint8_t high = UINT8_MAX;
  bool is_known = false;
  bool is_syn_specific = false;  // it differs between a SYN and a completion
};
using Field = std::vector<Byte>;

Field make_known_field(const void* value, size_t size) {
  Field field;
  for (const uint8_t byte : std::span(static_cast<const uint8_t*>(value), size))
    field.push_back({byte, byte, true});
  return field;
}
Field make_known_field(const auto& value) { return make_known_field(&value, sizeof(value)); }

Field make_range_field(uint16_t low, uint16_t high) {
  return {{static_cast<uint8_t>(low >> 8), static_cast<uint8_t>(high >> 8), low == high},
          {static_cast<uint8_t>(low), static_cast<uint8_t>(high), low == high}};
}

Field make_header(uint32_t base, const FirstPacket& packet) {
  Field header(kIpv6HeaderSize);
  const auto set_field = [&](size_t offset, const Field& field) {
    std::ranges::copy(field, &header[offset]);
  };
  const Address& destination = packet.service.address;
  if (base == NFT_PAYLOAD_TRANSPORT_HEADER) {
    set_field(2, make_range_field(packet.service.first_port, packet.service.last_port));
    header[13] = {packet.tcp_flags, packet.tcp_flags, true, true};
  } else if (base == NFT_PAYLOAD_NETWORK_HEADER) {
    set_field(destination.is_ipv4() ? 9 : 6, make_known_field(kProtocolTcp));
    set_field(destination.is_ipv4() ? 16 : 24,
              destination.is_ipv4() ? make_known_field(destination.words[3]) : make_known_field(destination));
  }
  return header;
}

// Unknown unless `key` is one of those that a first packet determines.
Field make_meta_field(uint32_t key, const FirstPacket& packet) {
  const bool is_ipv4 = packet.service.address.is_ipv4();
  char interface_name[IFNAMSIZ] = {};
  packet.interface.name.copy(interface_name, IFNAMSIZ - 1);
  switch (key) {
    case NFT_META_L4PROTO:
      return make_known_field(uint32_t{kProtocolTcp});
    case NFT_META_NFPROTO:
      return make_known_field(uint32_t{is_ipv4 ? NFPROTO_IPV4 : NFPROTO_IPV6});
    case NFT_META_PROTOCOL:
      return make_known_field(uint32_t{htons(is_ipv4 ? kEtherTypeIpv4 : kEtherTypeIpv6)});
    case NFT_META_IIF:
      return make_known_field(packet.interface.index);
    case NFT_META_IIFNAME:
      return make_known_field(interface_name);
    default:
      return Field(IFNAMSIZ);
  }
}

Match match_field(const Field& field, const Bytes& first, const Bytes& last) {
  Bytes low;
  Bytes high;
  for (const Byte& byte : field) {
    low.push_back(byte.low);
    high.push_back(byte.high);
  }
  // One comparison may cover several fields, such as both ports, and any of them can rule out equality.
  for (size_t index = 0; first == last && index < field.size(); ++index) {
    if (field[index].is_known && low[index] != first[index]) return Match::kNever;
    const auto load_port = [&](const Bytes& bytes) { return load_be16(&bytes[index - 1]); };
    if (index % 2 == 1 && (load_port(first) < load_port(low) || load_port(first) > load_port(high))) {
      return Match::kNever;
    }
  }
  return match_range(low, high, first, last);
}

class Interpreter {
 public:
  Interpreter(const SetReader& read_set, const FirstPacket& packet) : read_set_(read_set), packet_(packet) {}

  std::vector<Effect> run_rule(const nlattr* expressions) {
    for (const nlattr* expression : list_nested_attributes(expressions)) {
      NetlinkAttributes parts = parse_nested_attributes(expression);
      data_ = parse_nested_attributes(parts[NFTA_EXPR_DATA]);
      run_expression(mnl_attr_get_str(parts[NFTA_EXPR_NAME]));
      if (match_ == Match::kNever) break;
    }
    // The SYN's flags or options went into a test whose result is unknown, and may differ for a completion.
    if (has_opaque_syn_test_ && !effects_.empty()) {
      effects_.push_back({Action::kChangeState, Match::kMaybe, std::to_string(packet_.tcp_flags)});
    }
    return std::move(effects_);
  }

 private:
  void run_expression(std::string_view name) {
    if (name == "counter" || name == "log") return;
    if (name == "notrack") return add_effect(Action::kUntrack);
    if (name == "payload") return load_payload();
    if (name == "meta")
      return store_or_change(NFTA_META_DREG, make_meta_field(get_number(NFTA_META_KEY), packet_));
    if (name == "ct") return load_conntrack_key();
    if (name == "exthdr") return load_option();
    if (name == "bitwise") return apply_mask();
    if (name == "cmp") return compare_value();
    if (name == "range") return compare_range();
    if (name == "lookup") return look_up_key();
    if (name == "match" || name == "target") return run_extension(name == "match");
    if (name == "immediate") return load_immediate();
    if (name == "reject") return add_effect(Action::kVerdict);
    if (name == "synproxy") return add_effect(Action::kSynProxy);
    if (name == "redir" || name == "tproxy" || name == "fwd") return add_effect(Action::kTranslate);
    if (name == "nat") return translate_address();
    if (name == "dynset" || name == "queue") add_effect(Action::kChangeState);
    // Anything else may end the rule, and may write any register.
    restrict_match(name == "osf" && packet_.tcp_flags != kSyn ? Match::kNever : Match::kMaybe);
    for (Byte& byte : registers_) byte = {.is_syn_specific = byte.is_syn_specific};
  }

  void load_payload() {
    const Field header = make_header(get_number(NFTA_PAYLOAD_BASE), packet_);
    const size_t offset = get_number(NFTA_PAYLOAD_OFFSET);
    Field field(get_number(NFTA_PAYLOAD_LEN));
    for (size_t index = 0; index < field.size() && offset + index < header.size(); ++index) {
      field[index] = header[offset + index];
    }
    store_or_change(NFTA_PAYLOAD_DREG, field);
  }

  void load_conntrack_key() {
    const bool is_state = get_number(NFTA_CT_KEY) == NFT_CT_STATE;
    const uint32_t state = packet_.is_tracked ? NF_CT_STATE_BIT(IP_CT_NEW) : NF_CT_STATE_UNTRACKED_BIT;
    store_or_change(NFTA_CT_DREG, is_state ? make_known_field(state) : Field(sizeof(Address)));
  }

  // A completion has no TCP option but timestamps, and a SYN with a lower MSS gets no cookie.
  void load_option() {
    if (!data_.contains(NFTA_EXTHDR_DREG)) return;  // the MSS clamp and the like
    const uint8_t kind = mnl_attr_get_u8(data_[NFTA_EXTHDR_TYPE]);
    Field field(get_number(NFTA_EXTHDR_LEN));
    if (get_number(NFTA_EXTHDR_OP) != NFT_EXTHDR_OP_TCPOPT || kind == kOptionTimestamps) {
      restrict_match(Match::kMaybe);
    } else if (packet_.tcp_flags != kSyn) {
      if ((get_number(NFTA_EXTHDR_FLAGS) & NFT_EXTHDR_F_PRESENT) == 0) restrict_match(Match::kNever);
      field = make_known_field(uint8_t{0});
    } else if (kind == kOptionMss && get_number(NFTA_EXTHDR_OFFSET) == 2 && field.size() == 2) {
      field = make_range_field(kMinMssIpv4, UINT16_MAX);
    }
    store_or_change(NFTA_EXTHDR_DREG, field);
  }

  void translate_address() {
    const uint32_t other_family = packet_.service.address.is_ipv4() ? NFPROTO_IPV6 : NFPROTO_IPV4;
    if (get_number(NFTA_NAT_TYPE) == NFT_NAT_DNAT && get_number(NFTA_NAT_FAMILY) != other_family) {
      add_effect(Action::kTranslate);
    }
  }

  void load_immediate() {
    if (const std::optional<Effect> verdict = parse_data_verdict(data_[NFTA_IMMEDIATE_DATA])) {
      return add_effect(verdict->action, verdict->detail);
    }
    const Bytes value = parse_data_value(data_[NFTA_IMMEDIATE_DATA]);
    store_or_change(NFTA_IMMEDIATE_DREG, make_known_field(value.data(), value.size()));
  }

  void apply_mask() {
    const Bytes mask = parse_data_value(data_[NFTA_BITWISE_MASK]);  // empty for a shift
    const Bytes flipped = parse_data_value(data_[NFTA_BITWISE_XOR]);
    Field field = read_register(NFTA_BITWISE_SREG, get_number(NFTA_BITWISE_LEN));
    for (size_t index = 0; index < field.size(); ++index) {
      Byte& byte = field[index];
      if (index < mask.size() && (byte.is_known || mask[index] == 0)) {
        const uint8_t value = (byte.low & mask[index]) ^ flipped.at(index);
        byte = {value, value, true, byte.is_syn_specific && mask[index] != 0};
      } else {
        byte = {.is_syn_specific = byte.is_syn_specific};
      }
    }
    store_or_change(NFTA_BITWISE_DREG, field);
  }

  void compare_value() {
    const Bytes value = parse_data_value(data_[NFTA_CMP_DATA]);
    const uint32_t operation = get_number(NFTA_CMP_OP);
    const bool is_lower_bound = operation == NFT_CMP_GTE || operation == NFT_CMP_LT;
    const bool is_upper_bound = operation == NFT_CMP_LTE || operation == NFT_CMP_GT;
    const Field field = read_register(NFTA_CMP_SREG, value.size());
    const Match match = match_field(field, is_upper_bound ? Bytes(value.size()) : value,
                                    is_lower_bound ? Bytes(value.size(), UINT8_MAX) : value);
    apply_test(
        field,
        invert_if(operation == NFT_CMP_NEQ || operation == NFT_CMP_LT || operation == NFT_CMP_GT, match));
  }

  void compare_range() {
    const Bytes first = parse_data_value(data_[NFTA_RANGE_FROM_DATA]);
    const Field field = read_register(NFTA_RANGE_SREG, first.size());
    apply_test(field, invert_if(get_number(NFTA_RANGE_OP) == NFT_RANGE_NEQ,
                                match_field(field, first, parse_data_value(data_[NFTA_RANGE_TO_DATA]))));
  }

  void look_up_key() {
    const bool is_map = data_.contains(NFTA_LOOKUP_DREG);
    const bool is_verdict_map = is_map && get_number(NFTA_LOOKUP_DREG) == NFT_REG_VERDICT;
    // The sets that can be large hold clients' addresses, and need not be read.
    const auto is_unknown = [](const Byte& byte) { return byte.low == 0 && byte.high == UINT8_MAX; };
    const bool is_opaque =
        std::ranges::all_of(get_register(NFTA_LOOKUP_SREG).first(loaded_size_), is_unknown);
    Match match = Match::kMaybe;
    Field field;
    if (is_verdict_map || !is_opaque) {
      match = Match::kNever;
      for (const SetElement& element : read_set_(mnl_attr_get_str(data_[NFTA_LOOKUP_SET]))) {
        field = read_register(NFTA_LOOKUP_SREG, element.first.size());
        const Match element_match = std::min(match_field(field, element.first, element.last),
                                             element.is_exact ? Match::kAlways : Match::kMaybe);
        if (element.verdict && element_match != Match::kNever) {
          effects_.push_back(
              {element.verdict->action, std::min(match_, element_match), element.verdict->detail});
        }
        match = std::max(match, element_match);
      }
    }
    apply_test(field, invert_if((get_number(NFTA_LOOKUP_FLAGS) & NFT_LOOKUP_F_INV) != 0, match));
    if (is_map && !is_verdict_map) store_or_change(NFTA_LOOKUP_DREG, Field(sizeof(Address)));
  }

  // A target's attributes have the same numbers.
  void run_extension(bool is_match) {
    constexpr uint16_t kName = 1, kRevision = 2, kInformation = 3;
    const std::string_view name = mnl_attr_get_str(data_[kName]);
    if (is_match) {
      const std::span data(static_cast<const uint8_t*>(mnl_attr_get_payload(data_[kInformation])),
                           mnl_attr_get_payload_len(data_[kInformation]));
      restrict_match(evaluate_match(name, get_number(kRevision), data, packet_));
    } else if (const std::optional<Action> action = find_target_action(name)) {
      add_effect(*action);
    }
  }

  uint32_t get_number(uint16_t type) { return parse_number(data_[type]); }

  std::span<Byte> get_register(uint16_t type) {
    const uint32_t number = get_number(type);
    return std::span(registers_)
        .subspan(number < NFT_REG32_00 ? number * NFT_REG_SIZE
                                       : NFT_REG_SIZE + (number - NFT_REG32_00) * NFT_REG32_SIZE);
  }

  Field read_register(uint16_t type, size_t size) {
    const std::span<Byte> bytes = get_register(type).first(size);
    return {bytes.begin(), bytes.end()};
  }

  // Without a destination register, the expression sets the field instead of loading it.
  void store_or_change(uint16_t destination_type, Field field) {
    if (data_[destination_type] == nullptr) return add_effect(Action::kChangeState);
    // A later register continues a concatenation, whose fields are padded with zeros.
    const std::span<Byte> destination = get_register(destination_type);
    loaded_size_ = registers_.size() - destination.size() - NFT_REG_SIZE + field.size();
    field.resize((field.size() + 3) / 4 * 4, {0, 0, true});
    std::ranges::copy(field, destination.begin());
  }

  void apply_test(const Field& field, Match match) {
    has_opaque_syn_test_ |= match == Match::kMaybe && std::ranges::any_of(field, &Byte::is_syn_specific);
    restrict_match(match);
  }

  void restrict_match(Match match) { match_ = std::min(match_, match); }
  void add_effect(Action action, std::string detail = {}) {
    effects_.push_back({action, match_, std::move(detail)});
  }

  const SetReader& read_set_;
  const FirstPacket& packet_;
  NetlinkAttributes data_;             // of the current expression
  std::array<Byte, 512> registers_{};  // with room for a field of any length in the last one
  size_t loaded_size_ = 0;             // from the first data register to the end of the last field
  Match match_ = Match::kAlways;
  bool has_opaque_syn_test_ = false;
  std::vector<Effect> effects_;
};

}  // namespace

std::vector<Effect> interpret_expressions(const nlattr* expressions, const SetReader& read_set,
                                          const FirstPacket& packet) {
  return Interpreter(read_set, packet).run_rule(expressions);
}

Bytes parse_data_value(const nlattr* data) {
  const nlattr* value = parse_nested_attributes(data)[NFTA_DATA_VALUE];
  if (value == nullptr) return {};
  const auto* bytes = static_cast<const uint8_t*>(mnl_attr_get_payload(value));
  return {bytes, bytes + mnl_attr_get_payload_len(value)};
}

std::optional<Effect> parse_data_verdict(const nlattr* data) {
  NetlinkAttributes verdict = parse_nested_attributes(parse_nested_attributes(data)[NFTA_DATA_VERDICT]);
  if (verdict.empty()) return std::nullopt;
  const auto code = static_cast<int32_t>(parse_number(verdict[NFTA_VERDICT_CODE]));
  if (code == NFT_JUMP || code == NFT_GOTO) {
    return Effect{code == NFT_JUMP ? Action::kJump : Action::kGoto, Match::kAlways,
                  mnl_attr_get_str(verdict[NFTA_VERDICT_CHAIN])};
  }
  if (code == NFT_CONTINUE) return std::nullopt;
  return Effect{code == NFT_RETURN ? Action::kReturn : Action::kVerdict, Match::kAlways,
                std::to_string(code)};
}

uint32_t parse_number(const nlattr* attribute) {
  return attribute == nullptr ? 0 : ntohl(mnl_attr_get_u32(attribute));
}

}  // namespace syntick::firewall
