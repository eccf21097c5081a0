"""LMCache's connector for vLLM, with a tag in each key that names the engine's settings and weights."""

from __future__ import annotations

from typing import Any

from lmcache.integration.vllm.lmcache_mp_connector import LMCacheMPConnector  # type: ignore[import]

from tenure.plugins.lmcache import ENGINE_TAG
from tenure.plugins.vllm_settings import Engine


class TaggingConnector(LMCacheMPConnector):  # type: ignore[misc]
    """Should LMCache stop calling the private method, the keys lack the tag and the plug-in refuses them."""

    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any = None) -> None:
        self._tenure_engine = Engine(vllm_config, kv_cache_config)
        super().__init__(vllm_config, role, kv_cache_config)

    def reset_cache(self) -> Any:
        """This is how vLLM follows an update of its weights."""
        self._tenure_engine.forget_weights()
        return super().reset_cache()

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        known = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not known:  # LMCache must unlock the very keys that it looked up
            tag = {f"lmcache.tag.{ENGINE_TAG}": self._tenure_engine.name()[:32]}
            tracker.request_configs = {**(tracker.request_configs or {}), **tag}
        return tracker
