#include "multilink/path_state.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

// Returns the times of a search's first port changes, in ms from its start.
std::vector<int64_t> list_port_changes(std::optional<Duration> earlier_silence) {
  constexpr TimePoint start_time{100s};
  constexpr Duration rtt = 30ms;
  PathState path;
  path.start_probing(start_time);
  std::vector<int64_t> times;
  while (times.size() < 4) {
    const TimePoint time = path.get_port_change_time(rtt, /*is_searching=*/true,
                                                     earlier_silence ? start_time - *earlier_silence : no_deadline);
    path.handle_port_change(rtt, time);
    times.push_back((time - start_time) / 1ms);
  }
  return times;
}

TEST(PathStateTest, SearchAfterAnIdleKeepaliveCatchesUp) {
  EXPECT_THAT(list_port_changes(280ms), testing::ElementsAre(400, 650, 900, 1025));
  EXPECT_THAT(list_port_changes(780ms), testing::ElementsAre(250, 500, 625, 750));
  EXPECT_THAT(list_port_changes(std::nullopt), testing::ElementsAre(400, 650, 900, 1025));
}

}  // namespace
}  // namespace stackbond
