"""Translates the stores and files of fsspec and obstore into URLs that the engine can read.

Such an object may have an endpoint or keys of its own. Its bucket then gets an alias, as in
s3://BUCKET~1/KEY, under which the engine knows those settings, so that they never apply to another
URL. An object with an option that we do not know is not recognised, and its own library reads it.
"""

import functools
import json
import os
import re
from collections.abc import Callable, Mapping
from typing import Any

from .. import _engine
from .._errors import BadInput, JobFailed
from .._fingerprint._identity import is_url
from ._lazy import NOT_RECOGNISED, require
from ._retries import pause_after_failure

# Options that change how bytes arrive, but not which.
_HARMLESS = {"asynchronous", "loop", "skip_instance_cache", "use_listings_cache", "listings_expiry_time", "block_size",
             "default_block_size", "default_cache_type", "default_fill_cache", "cache_type", "max_concurrency",
             "bucket", "allow_http", "timeout", "connect_timeout", "virtual_hosted_style_request", "encoded"}
_SETTINGS = {
    "endpoint": ("endpoint", "endpoint_url"), "region": ("region", "region_name"), "profile": ("profile",),
    "id": ("key", "access_key_id", "aws_access_key_id"), "ca_bundle": ("verify",),
    "secret": ("secret", "secret_access_key", "aws_secret_access_key"),
    "token": ("token", "session_token", "aws_session_token"), "anonymous": ("anon", "skip_signature"),
    "pays": ("requester_pays", "request_payer")}
_SETTING_OF_OPTION = {option: setting for setting, options in _SETTINGS.items() for option in options}

_aliases: dict[str, dict[str, str]] = {}
openers: dict[str, Callable[..., Any]] = {}  # by URL, what opens it with xarray as the script did


def _s3_url(path: str, options: Mapping[str, Any]) -> str:
    given = {name: value for name, value in options.items()
             if name not in _HARMLESS and value not in (None, False, "false", {})}
    require(options.get("verify") not in (True, False))
    settings = {_SETTING_OF_OPTION[name]: str(value) for name, value in given.items()}
    bucket, _, key = path.removeprefix("s3://").partition("/")
    if settings:
        known = [alias for alias, its in _aliases.items() if its == settings and alias.startswith(f"{bucket}~")]
        bucket = known[0] if known else f"{bucket}~{len(_aliases) + 1}"
        if not known:
            _aliases[bucket] = settings
            _engine.set_bucket_alias(bucket, json.dumps(settings))
    return f"s3://{bucket}/{key}"


def _web_url(url: str, options: Mapping[str, Any]) -> str:
    # Another signature than a cloud's may say which file is meant, so the library must keep it.
    is_of_a_cloud = re.search("(?i)[?&](x-amz-|x-goog-|awsaccesskeyid=|googleaccessid=|key-pair-id=|sv=)", url)
    if is_url(url) and is_of_a_cloud and not re.search(r"[*[]", url.partition("?")[0]):
        url, = _engine.expand_urls([url])  # which takes off a signature
    require(is_url(url) and options.keys() <= _HARMLESS and not re.search("[?#@]", url))
    return url


def _url_in(file_system: Any, path: str) -> str:
    file_system = getattr(file_system, "sync_fs", file_system)
    kind, options = type(file_system), dict(file_system.storage_options)
    require(not file_system.storage_args)
    if kind.__module__ == "fsspec.implementations.http":
        return _web_url(path, options)
    require(kind.__module__ == "s3fs.core")
    return _s3_url(path, (options.pop("client_kwargs", None) or {}) | options)


def _url_of_obstore(store: Any) -> str:
    options = dict(store.client_options or {})
    if type(store).__name__ == "HTTPStore":
        return _web_url(store.url, options)
    require(type(store).__name__ == "S3Store" and store.credential_provider is None)
    own_variables = {"endpoint": os.environ.get("AWS_ENDPOINT"), "skip_signature": os.environ.get("AWS_SKIP_SIGNATURE")}
    config = {name.removeprefix("aws_"): value for name, value in store.config.items()}
    require(config.get("virtual_hosted_style_request") != "true" or "endpoint" not in config)
    return _s3_url(f"{config['bucket']}/{store.prefix or ''}", own_variables | options | config)


def _without_wildcards(url: str) -> str:
    require(not re.search(r"[*?[]", url.split("/", 3)[-1]))
    return url


def url_of_zarr(array: Any) -> str:
    import xarray

    store = array.store
    require(type(store).__name__ in ("FsspecStore", "ObjectStore"))
    root = _url_in(store.fs, store.path) if hasattr(store, "fs") else _url_of_obstore(store.store)
    name = array.path if root.startswith("s3://") else array.path.replace("%", "%25").replace("#", "%23")
    url = _without_wildcards(f"{root.rstrip('/')}/{name}".rstrip("/"))
    openers[url.rpartition("/")[0]] = functools.partial(
        xarray.open_dataset, store, engine="zarr", group=array.path.rpartition("/")[0] or None)
    return url


def patiently(url: str, ask: Callable[[], Any]) -> Any:
    """Repeats a request of fsspec or obstore for as long as the engine would one of its own."""
    answers, errors = [], []

    def has_answered(seconds: float) -> bool:
        try:
            answers.append(ask())
        except (BadInput, JobFailed, *NOT_RECOGNISED):
            raise
        except Exception as error:  # each library has its own
            errors[:] = [type(error).__name__]  # its text may hold a signature
        if not answers:
            pause_after_failure(seconds)
        return bool(answers)

    if not _engine.wait_for_input(has_answered):
        raise JobFailed(f"cannot read {url} ({errors[0]}): {_engine.describe_timeout()}")
    return answers[0]


def etag_of(file: Any) -> str | None:
    """As it was when fsspec opened the file, if that has kept it."""
    return file.details.get("ETag")


def url_of_file(file: Any, engine: str) -> str:
    import xarray

    url = _without_wildcards(_url_in(file.fs, file.path))
    require(not getattr(file, "version_id", None) and not getattr(file, "kwargs", {}).get("headers"))
    file_system, path = file.fs, file.path
    openers[url] = lambda **options: xarray.open_dataset(file_system.open(path), engine=engine, **options)
    return url
