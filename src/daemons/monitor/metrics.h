// One scrape's samples, in Prometheus's text format.
#pragma once

#include <prometheus/metric_family.h>

#include <map>

#include "daemons/monitor/http_page.h"

namespace tenure::monitor {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// Its name lacks the prefix "tenure_".
struct Metric {
  const char* name;
  const char* help;
};

struct MetricHistogram {
  std::map<double, uint64_t> buckets;  // by upper bound, and not cumulative; the last bound is infinity
  double sum = 0;

  void observe(double value) {
    ++buckets.lower_bound(value)->second;
    sum += value;
  }
};

class Metrics {
 public:
  explicit Metrics(const std::string& daemon);

  template <typename Number>
  void gauge(const Metric& metric, Labels labels, Number value) {
    add(metric, prometheus::MetricType::Gauge, std::move(labels)).gauge.value = static_cast<double>(value);
  }
  void counter(const Metric& metric, Labels labels, uint64_t value);
  void histogram(const Metric& metric, Labels labels, const MetricHistogram& histogram);

  Page page() const;

 private:
  prometheus::ClientMetric& add(const Metric& metric, prometheus::MetricType type, Labels labels);

  std::map<std::string_view, size_t> places_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace tenure::monitor
