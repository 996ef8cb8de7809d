#include "accounting/account.h"

#include "accounting/compact_codec.h"

namespace stackbond {
namespace {

// Of the current generation. The earlier ones share the sum of both.
constexpr size_t max_term_count = 8;
constexpr size_t max_gateway_row_count = 32;

template <typename Row>
Row& get_row(std::vector<Row>& rows, const decltype(Row::key)& key) {
  const auto position = std::ranges::lower_bound(rows, key, {}, &Row::key);
  return position != rows.end() && position->key == key ? *position : *rows.insert(position, Row{key});
}

template <typename Row>
bool has_ascending_keys(const std::vector<Row>& rows) {
  return std::ranges::adjacent_find(rows, std::greater_equal(), &Row::key) == rows.end();
}

bool is_folded(const TermRow& row, const AccountSection& section) { return row.key < section.term_base.end_term; }
bool is_folded(const GatewayRow& row, const AccountSection& section) {
  return row.key.tenure_index < section.gateway_base.end_index;
}
bool is_folded(const ReceiptRow& row, const AccountSection& section) {
  return row.key.sender.tenure_index < section.gateway_base.end_index;
}

void erase_folded_rows(AccountSection& section) {
  const auto is_row_folded = [&](const auto& row) { return is_folded(row, section); };
  std::erase_if(section.terms, is_row_folded);
  std::erase_if(section.gateways, is_row_folded);
  std::erase_if(section.receipts, is_row_folded);
}

// Returns whether `rows` have changed.
template <typename Row>
bool merge_rows(std::vector<Row>& rows, std::span<const std::type_identity_t<Row>> other_rows,
                const AccountSection& section) {
  bool has_changed = false;
  const size_t row_count = rows.size();
  for (const Row& other : other_rows) {
    if (is_folded(other, section)) continue;
    Row& row = get_row(rows, other.key);
    const Row previous = row;
    merge_counts(row, other);
    has_changed |= row != previous;
  }
  return has_changed || rows.size() > row_count;
}

// Two holders can fold the same terms from different copies. A total order selects one base, the better informed first.
bool is_older_base(const TermBase& base, const TermBase& other) {
  if (base.end_term != other.end_term) return base.end_term < other.end_term;
  if (base == other) return false;
  const auto get_rank = [](TermSummary summary) {
    Bytes bytes;
    append_compact(summary, bytes);
    std::vector<HolderCorrection> corrections;
    const uint64_t pending_count = summary.close_sessions(corrections);
    return std::tuple(summary.down.delivered_bytes + summary.up.delivered_bytes,
                      summary.down.delivered + summary.up.delivered,
                      summary.down.count_packets() + summary.up.count_packets() + pending_count, bytes);
  };
  return get_rank(base.summary) < get_rank(other.summary);
}

// A gateway row's packets that nobody has counted further.
struct Remainder {
  uint64_t queued_count = 0;
  uint64_t passed_count = 0;
};

// Lowers both arguments by the smaller one.
void cancel_counts(uint64_t& first, uint64_t& second) {
  const uint64_t count = std::min(first, second);
  first -= count;
  second -= count;
}

// The last copy of a failed gateway's row is stale. What others have received from it beyond that copy was in its
// queue, or on its way from another gateway, or is a packet that no copy has.
std::vector<Remainder> compute_remainders(const AccountSection& section,
                                          std::span<const HolderCorrection> term_corrections) {
  const std::vector<GatewayRow>& rows = section.gateways;
  std::vector<HolderCorrection> corrections;
  for (const GatewayRow& row : rows) {
    if (row.folded_handed_count)
      corrections.push_back({row.key, static_cast<int64_t>(*row.folded_handed_count - row.handed_count)});
  }
  corrections.insert(corrections.end(), term_corrections.begin(), term_corrections.end());
  std::vector<Remainder> remainders;
  for (const GatewayRow& row : rows) {
    uint64_t unread_count = row.arrived_total;
    for (const GatewayRow& other : rows) {
      if (other.key.process == row.key.process)
        unread_count = std::min(unread_count, subtract_saturated(row.arrived_total, other.read_total));
    }
    remainders.push_back({row.get_queued_count() + unread_count, row.passed_count});
  }
  for (auto [key, received_count, expired_count] : section.receipts) {
    for (size_t index = rows.size(); index-- > 0;) {
      if (rows[index].key == key.sender) cancel_counts(remainders[index].passed_count, received_count);
      if (rows[index].key.process == key.sender.process && rows[index].key <= key.sender)
        cancel_counts(remainders[index].queued_count, received_count);
    }
  }
  // The latest rows go first, so that a fold of the earliest ones changes nothing for them.
  for (const auto& [holder, handed_count] : corrections) {
    // A process counts in one generation, and the tenures of another have unrelated indexes.
    const auto is_own_row = [process = holder.process](const GatewayRow& row) { return row.key.process == process; };
    const auto last_row = std::find_if(rows.rbegin(), rows.rend(), is_own_row);
    if (last_row == rows.rend()) continue;
    if (handed_count < 0) {
      remainders[rows.rend() - last_row - 1].queued_count += static_cast<uint64_t>(-handed_count);
      continue;
    }
    auto excess_count = static_cast<uint64_t>(handed_count);
    for (size_t index = rows.size(); index-- > 0;) {
      if (is_own_row(rows[index])) cancel_counts(remainders[index].queued_count, excess_count);
    }
    // The previous tenure's packets can reach only the successor of a handover. If no copy shows that such a successor
    // has continued the term, `holder` is the gateway that forwarded.
    const bool has_taken_over = std::ranges::any_of(rows, [&, key = holder](const GatewayRow& row) {
      return is_own_row(row) && row.key.tenure_index == key.tenure_index && row.failover_count > 0;
    });
    for (size_t index = rows.size(); index-- > 0;) {
      const auto [tenure_index, process] = rows[index].key;
      if (tenure_index == holder.tenure_index || (tenure_index + 1 == holder.tenure_index && !has_taken_over) ||
          (tenure_index == holder.tenure_index + 1 && process == holder.process)) {
        const auto receipt =
            std::ranges::find(section.receipts, ReceiptRow::Key{rows[index].key, holder.process}, &ReceiptRow::key);
        const uint64_t expired_count = receipt != section.receipts.end() ? receipt->expired_count : 0;
        const uint64_t count = std::min({remainders[index].passed_count, excess_count,
                                         subtract_saturated(rows[index].passed_count, expired_count)});
        remainders[index].passed_count -= count;
        excess_count -= count;
      }
    }
  }
  return remainders;
}

// Keeps a correction of a folded term in the row that it corrects.
void fold_correction(const HolderCorrection& correction, AccountSection& section) {
  const auto row = std::ranges::find(section.gateways, correction.holder, &GatewayRow::key);
  if (row == section.gateways.end()) return;
  if (correction.handed_count < 0) {
    row->entered_count += static_cast<uint64_t>(-correction.handed_count);
  } else {
    row->folded_handed_count = row->folded_handed_count.value_or(row->handed_count) + correction.handed_count;
  }
}

void add_gateway_row(const GatewayRow& row, uint64_t unconfirmed_count, GatewayBase& base) {
  base.queue_dropped_count += row.queue_dropped_count;
  base.no_owner_count += row.no_owner_count;
  base.unconfirmed_count += unconfirmed_count;
  base.failover_count += row.failover_count;
  base.sequence_error_count += row.sequence_error_count;
}

// Returns the oldest first. A restore raises the epochs, so they order the generations.
std::vector<const AccountSection*> list_sections_by_age(const std::vector<AccountSection>& sections) {
  std::vector<const AccountSection*> result;
  for (const AccountSection& section : sections) result.push_back(&section);
  std::ranges::sort(result, {}, [](const AccountSection* section) {
    return std::pair(section->terms.empty() ? section->term_base.end_term : section->terms.back().key, section->key);
  });
  return result;
}

}  // namespace

std::optional<Account> Account::decode_bytes(ByteView bytes) {
  Account account;
  if (!read_compact(bytes, account.sections_) || !has_ascending_keys(account.sections_)) return std::nullopt;
  for (AccountSection& section : account.sections_) {
    if (!has_ascending_keys(section.terms) || !has_ascending_keys(section.gateways) ||
        !has_ascending_keys(section.receipts)) {
      return std::nullopt;
    }
    erase_folded_rows(section);
  }
  return account;
}

void Account::append_bytes(Bytes& output) const {
  if (!is_empty()) append_compact(sections_, output);
}

Bytes Account::encode_bytes() const {
  constexpr size_t usual_size = 384;
  Bytes bytes;
  bytes.reserve(usual_size);
  append_bytes(bytes);
  return bytes;
}

bool Account::merge_account(const Account& other) {
  bool has_changed = false;
  for (const AccountSection& copy : other.sections_) {
    AccountSection& section = get_row(sections_, copy.key);
    if (section.gateway_base < copy.gateway_base) {
      section.gateway_base = copy.gateway_base;
      has_changed = true;
    }
    if (is_older_base(section.term_base, copy.term_base)) {
      section.term_base = copy.term_base;
      has_changed = true;
    }
    erase_folded_rows(section);
    has_changed |= merge_rows(section.terms, copy.terms, section);
    has_changed |= merge_rows(section.gateways, copy.gateways, section);
    has_changed |= merge_rows(section.receipts, copy.receipts, section);
  }
  return has_changed;
}

void Account::merge_term(Generation generation, const TermRow& row) {
  AccountSection& section = get_row(sections_, generation);
  if (!is_folded(row, section)) merge_counts(get_row(section.terms, row.key), row);
}

GatewayRow& Account::get_gateway_row(Generation generation, RowKey writer) {
  AccountSection& section = get_row(sections_, generation);
  const RowKey key{std::max(writer.tenure_index, section.gateway_base.end_index), writer.process};
  uint64_t moved_count = 0;
  for (GatewayRow& row : section.gateways) {
    const uint64_t count = row.key.process == key.process && row.key != key ? row.get_queued_count() : 0;
    if (count == 0) continue;
    row.passed_count += count;
    get_row(section.receipts, {row.key, key.process}).received_count += count;
    moved_count += count;
  }
  GatewayRow& row = get_row(section.gateways, key);
  row.entered_count += moved_count;
  return row;
}

void Account::count_received_packet(Generation generation, ReceiptRow::Key key) {
  AccountSection& section = get_row(sections_, generation);
  if (!is_folded(ReceiptRow{key}, section)) ++get_row(section.receipts, key).received_count;
}

void Account::expire_passed_packets(Generation generation, const AccountReader& reader) {
  AccountSection& section = get_row(sections_, generation);
  for (const GatewayRow& row : section.gateways) {
    uint64_t received_count = 0;
    for (const ReceiptRow& receipt : section.receipts)
      received_count += receipt.key.sender == row.key ? receipt.received_count : 0;
    if (received_count < row.passed_count && !(reader.is_active && reader.is_active(row.key.process)))
      get_row(section.receipts, {row.key, reader.process}).expired_count = row.passed_count;
  }
}

void Account::fold_rows(Generation generation, uint64_t end_index, Term end_term, Incarnation process) {
  const auto section = std::ranges::find(sections_, generation, &AccountSection::key);
  if (section == sections_.end()) return;
  for (const GatewayRow& row : section->gateways) {
    if (row.key.process == process && row.get_queued_count() > 0) end_index = std::min(end_index, row.key.tenure_index);
  }
  std::vector<HolderCorrection> corrections;
  if (!section->gateways.empty() && section->gateways.front().key.tenure_index < end_index) {
    summarize_terms(corrections).close_sessions(corrections);
    const std::vector<Remainder> remainders = compute_remainders(*section, corrections);
    section->gateway_base.end_index = end_index;
    for (size_t index = 0; index < remainders.size() && is_folded(section->gateways[index], *section); ++index) {
      add_gateway_row(section->gateways[index], remainders[index].queued_count + remainders[index].passed_count,
                      section->gateway_base);
    }
    erase_folded_rows(*section);
  }
  TermBase& base = section->term_base;
  corrections.clear();
  for (size_t index = 0; index + 1 < section->terms.size() && section->terms[index].key < end_term; ++index) {
    const TermRow& term = section->terms[index];
    if (!term.holder.is_final) corrections.push_back({term.holder.writer});
    base.summary.append_term(term, corrections);
    base.end_term = {term.key.epoch, term.key.claim_index + 1};
  }
  base.summary.close_inner_sessions(corrections);
  for (const HolderCorrection& correction : corrections) fold_correction(correction, *section);
  erase_folded_rows(*section);
}

// The latest term and tenure of a generation stay, because a later restore can bring newer copies of them.
void Account::limit_earlier_rows(Generation generation) {
  size_t row_count = 0;
  std::vector<const AccountSection*> sections = list_sections_by_age(sections_);
  std::ranges::reverse(sections);
  for (const AccountSection* section : sections) {
    if (section->key == generation) continue;
    row_count += section->terms.size() + section->gateways.size() + section->receipts.size();
    if (row_count <= max_term_count + max_gateway_row_count) continue;
    fold_rows(section->key, section->gateways.empty() ? 0 : section->gateways.back().key.tenure_index,
              section->terms.empty() ? Term() : section->terms.back().key, Incarnation{});
  }
}

void Account::limit_rows(Generation generation, Incarnation process) {
  if (sections_.size() > 2) limit_earlier_rows(generation);
  const auto section = std::ranges::find(sections_, generation, &AccountSection::key);
  if (section == sections_.end()) return;
  const std::vector<TermRow>& terms = section->terms;
  const std::vector<GatewayRow>& gateways = section->gateways;
  uint64_t end_index = 0;
  if (!gateways.empty() && gateways.size() + section->receipts.size() > max_gateway_row_count)
    end_index = gateways[gateways.size() / 2].key.tenure_index + 1;
  const size_t excess_count = subtract_saturated(terms.size(), max_term_count);
  if (end_index > 0 || excess_count > 0)
    fold_rows(generation, end_index, excess_count > 0 ? terms[excess_count].key : Term(), process);
}

std::span<const TermRow> Account::get_terms(Generation generation) const {
  const auto section = std::ranges::find(sections_, generation, &AccountSection::key);
  return section != sections_.end() ? std::span(section->terms) : std::span<const TermRow>();
}

TermSummary Account::summarize_terms(std::vector<HolderCorrection>& corrections) const {
  TermSummary summary;
  for (const AccountSection* section : list_sections_by_age(sections_)) {
    summary.append_summary(section->term_base.summary, corrections);
    for (const TermRow& term : section->terms) summary.append_term(term, corrections);
  }
  return summary;
}

SessionSummary Account::summarize_last_session() const {
  std::vector<HolderCorrection> corrections;
  const TermSummary summary = summarize_terms(corrections);
  return summary.sessions.empty() ? SessionSummary() : summary.sessions.back();
}

AccountTotals Account::compute_totals(const AccountReader& reader) const {
  std::vector<HolderCorrection> corrections;
  TermSummary summary = summarize_terms(corrections);
  const uint64_t pending_count = summary.close_sessions(corrections);
  AccountTotals totals{summary.up, summary.down, pending_count};
  for (const AccountSection& section : sections_) {
    GatewayBase sum = section.gateway_base;
    const std::vector<Remainder> remainders = compute_remainders(section, corrections);
    for (size_t index = 0; index < remainders.size(); ++index) {
      const GatewayRow& row = section.gateways[index];
      const auto [queued_count, passed_count] = remainders[index];
      uint64_t moving_count = row.key.process == reader.process ? std::min(queued_count, row.get_queued_count()) : 0;
      if (reader.is_active && reader.is_active(row.key.process)) moving_count = queued_count + passed_count;
      totals.queued_count += moving_count;
      add_gateway_row(row, queued_count + passed_count - moving_count, sum);
    }
    totals.down.queue_dropped += sum.queue_dropped_count;
    totals.down.undelivered[LossReason::no_owner] += sum.no_owner_count;
    totals.down.undelivered[LossReason::unconfirmed] += sum.unconfirmed_count;
    totals.failover_count += sum.failover_count;
    totals.sequence_error_count += sum.sequence_error_count;
  }
  return totals;
}

}  // namespace stackbond
