#include "ledger/account_chunks.h"

#include <spdlog/spdlog.h>

#include <array>
#include <bit>

#include "ledger/account_record.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// A key's number is the chunk index plus a multiple of this, which is the part's index in a binary tree.
constexpr uint32_t part_key_stride = UINT32_MAX / account_chunk_size + 1;

std::array<ledger::AccountChunk, 2> split_chunk(ledger::AccountChunk chunk, uint32_t bundle_id_mask) {
  std::array<ledger::AccountChunk, 2> halves;
  const auto select_half = [&](uint32_t bundle_id) -> auto& {
    return halves[(bundle_id & bundle_id_mask) != 0 ? 1 : 0];
  };
  for (ledger::Account& account : *chunk.mutable_accounts())
    select_half(account.bundle_id()).mutable_accounts()->Add(std::move(account));
  for (const auto& [bundle_id, position] : chunk.final_positions())
    (*select_half(bundle_id).mutable_final_positions())[bundle_id] = position;
  for (ledger::AccountChunk& half : halves) {
    half.set_unattributed_count(chunk.unattributed_count());
    half.set_final_tenure(chunk.final_tenure());
  }
  return halves;
}

}  // namespace

uint32_t get_chunk_index(uint32_t key_id) { return key_id % part_key_stride; }

// A part's number exceeds its parent's, so the loop reaches it later.
void split_large_chunks(AccountChunks& chunks) {
  for (auto entry = chunks.begin(); entry != chunks.end();) {
    if (entry->second.ByteSizeLong() <= max_account_chunk_bytes) {
      ++entry;
      continue;
    }
    const uint32_t part_index = entry->first / part_key_stride;
    const uint32_t half_size = account_chunk_size >> std::bit_width(part_index + 1);
    // The part has two accounts. No gateway can replicate one of even an eighth of this size.
    if (half_size < 2) {
      spdlog::error("not storing an account of over {} bytes: bundle_id={}", max_account_chunk_bytes / 2,
                    entry->second.accounts().empty() ? 0 : entry->second.accounts(0).bundle_id());
    } else {
      uint32_t key_id = entry->first + part_index * part_key_stride;
      for (ledger::AccountChunk& half : split_chunk(std::move(entry->second), half_size)) {
        key_id += part_key_stride;
        if (half.accounts().empty()) continue;
        if (chunks.contains(key_id)) merge_chunk(chunks[key_id], half);
        chunks[key_id] = std::move(half);
      }
    }
    entry = chunks.erase(entry);
  }
}

void merge_chunk(const ledger::AccountChunk& copy, ledger::AccountChunk& chunk) {
  for (const ledger::Account& account : copy.accounts()) merge_account(account, chunk);
  chunk.set_unattributed_count(std::max(chunk.unattributed_count(), copy.unattributed_count()));
}

}  // namespace stackbond
