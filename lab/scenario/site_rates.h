#pragma once

// The arithmetic that divides a scenario's traffic among its sites. All rates are in bits per second.

#include <span>
#include <vector>

#include "lab/scenario/plan.h"

namespace stackbond::lab {

// Returns the highest inner rate that may be offered to a site whose channel rates sum to `channel_rate`.
double compute_site_cap(const TrafficModel& traffic, Direction direction, double channel_rate, bool is_interactive);

// Returns min(caps[i], k * weights[i]) with the k for which the results sum to `total`, or `caps` if there is none.
std::vector<double> distribute_rate(double total, std::span<const double> weights, std::span<const double> caps);

BurstPlan plan_bursts(const TrafficModel& traffic, double mean_rate, double cap);

}  // namespace stackbond::lab
