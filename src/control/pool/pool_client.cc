#include "control/pool/pool_client.h"

#include "core/base/system.h"
#include "core/config/config_file.h"

namespace tenure::control {

std::shared_ptr<PoolView> PoolClient::view() {
  try {
    follow();
  } catch (const std::exception&) {  // the file may be half copied; the next call looks again
  }
  return view_;
}

void PoolClient::follow() {
  std::string text = read_file(view_->config.dir / cluster::kConfigFile);
  if (text == text_ && view_->config.managers_key() == view_->key) return;
  const cluster::Config config = cluster::parse_config(view_->config.dir, text);
  view_ = std::make_shared<PoolView>(view_->pool.runtime(), config, config.managers_key());
  text_ = std::move(text);
}

}  // namespace tenure::control
