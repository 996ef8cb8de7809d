#pragma once

// The keys under which a shard's accounts are stored. The accounts of account_chunk_size consecutive bundles have the
// key of their chunk index. A chunk that is too large is written as two halves under other keys, and so on. Its own key
// then keeps older copies of the accounts, so a reader merges all keys of the shard.

#include <map>

#include "ledger/records.pb.h"

namespace stackbond {

// Half of what a transaction can hold.
inline constexpr size_t max_account_chunk_bytes = size_t{512} << 10;

// By the number at the end of the key.
using AccountChunks = std::map<uint32_t, ledger::AccountChunk>;

uint32_t get_chunk_index(uint32_t key_id);
// Replaces each chunk of over max_account_chunk_bytes by its parts, which it merges with those that `chunks` has.
void split_large_chunks(AccountChunks& chunks);
// Merges the accounts of `copy`, and keeps the final positions of `chunk`.
void merge_chunk(const ledger::AccountChunk& copy, ledger::AccountChunk& chunk);

}  // namespace stackbond
