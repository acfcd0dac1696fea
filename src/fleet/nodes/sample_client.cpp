#include "fleet/nodes/sample_client.hpp"

#include <fmt/format.h>

#include "fleet/nodes/status_client.hpp"
#include "keyring/http_transfer.hpp"

namespace syntick {

SampleBatch fetch_samples(const InventoryNode& node, std::span<const StatusKey> keys, uint64_t first_index) {
  constexpr size_t kMaxReplySize = (SampleRing::kRecordCount + 1) * sizeof(PacketSample);
  std::vector<std::string> fingerprints;
  for (const StatusKey& key : keys) fingerprints.push_back(format_fingerprint(key.fingerprint));
  const std::string nonce = generate_identifier();
  HttpTransfer transfer(fmt::format("http://{}/samples?nonce={}&first_index={}&keys={}", node.admin, nonce,
                                    first_index, fmt::join(fingerprints, ",")),
                        "http", kStatusTimeoutMs, kMaxReplySize);
  const std::string reply = transfer.take_body(curl_easy_perform(transfer.get_handle()));
  const std::optional<std::string> body = decrypt_reply(keys, {nonce, node.local_admin, reply});
  if (!body)
    throw std::runtime_error("its reply is not encrypted with the master copy's keys, or is another node's");
  return decode_samples(*body);
}

}  // namespace syntick
