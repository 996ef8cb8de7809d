#include "server/unwritten_terms.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

struct GrantedTerm {
  uint64_t tenure_index = 0;
  bool follows_takeover = false;
  SessionId session_id{1};
};

// The terms have the epochs from 1 on.
std::vector<uint32_t> list_unwritten_epochs(std::initializer_list<GrantedTerm> terms) {
  std::vector<TermRow> rows;
  for (const auto& [tenure_index, follows_takeover, session_id] : terms) {
    rows.push_back({{Epoch{static_cast<uint32_t>(rows.size() + 1)}, 0},
                    session_id,
                    {.follows_takeover = follows_takeover, .writer = {tenure_index}}});
  }
  std::vector<uint32_t> epochs;
  for (const Term& term : list_unwritten_terms(rows)) epochs.push_back(to_underlying(term.epoch));
  return epochs;
}

TEST(UnwrittenTermsTest, AreThoseSinceTheLatestTakeoverAlsoAcrossHandovers) {
  EXPECT_THAT(list_unwritten_epochs({{1}, {2, true}}), testing::IsEmpty());
  EXPECT_THAT(list_unwritten_epochs({{1}, {2, true}, {2}, {3}}), testing::ElementsAre(2, 3));
  EXPECT_THAT(list_unwritten_epochs({{2, true}, {3}, {4, true}, {4}}), testing::ElementsAre(3));
}

TEST(UnwrittenTermsTest, ExcludeALaterEpochOfTheFailedHolderAndAnotherSession) {
  EXPECT_THAT(list_unwritten_epochs({{2, true}, {1}, {2}}), testing::ElementsAre(1));
  EXPECT_THAT(list_unwritten_epochs({{2, true, SessionId{2}}, {2}, {2}}), testing::ElementsAre(2));
}

TEST(UnwrittenTermsTest, AreOnlyThoseOfThisTenureIfTheTakeoverIsFolded) {
  EXPECT_THAT(list_unwritten_epochs({{2}, {3}, {3}}), testing::ElementsAre(2));
}

}  // namespace
}  // namespace stackbond
