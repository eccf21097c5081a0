#include "daemons/monitor/metrics.h"

#include <prometheus/text_serializer.h>

namespace tenure::monitor {

using prometheus::MetricType;

Metrics::Metrics(const std::string& daemon) {
  gauge({"build_info", "The daemon and its version."}, {{"daemon", daemon}, {"version", TENURE_VERSION}}, 1);
}

void Metrics::counter(const Metric& metric, Labels labels, uint64_t value) {
  add(metric, MetricType::Counter, std::move(labels)).counter.value = static_cast<double>(value);
}

void Metrics::histogram(const Metric& metric, Labels labels, const MetricHistogram& histogram) {
  auto& sample = add(metric, MetricType::Histogram, std::move(labels)).histogram;
  sample.sample_sum = histogram.sum;
  for (const auto& [bound, count] : histogram.buckets) {
    sample.sample_count += count;
    sample.bucket.push_back({sample.sample_count, bound});
  }
}

Page Metrics::page() const {
  return {prometheus::TextSerializer().Serialize(families_), "text/plain; version=0.0.4; charset=utf-8"};
}

prometheus::ClientMetric& Metrics::add(const Metric& metric, MetricType type, Labels labels) {
  const auto [place, is_new] = places_.try_emplace(metric.name, families_.size());
  if (is_new) families_.push_back({std::string("tenure_") + metric.name, metric.help, type});
  prometheus::ClientMetric& sample = families_[place->second].metric.emplace_back();
  sample.label = std::move(labels);
  return sample;
}

}  // namespace tenure::monitor
