"""Arguments that must be an error, and neither crash nor pass in part."""

import asyncio
import ctypes
import types

import pytest
from test_buffers import VersionedTensor

import tenure.aio


@pytest.fixture
def worker(one_cluster):
    return one_cluster.connect()


def test_too_many_items_are_refused_even_if_some_have_no_buffer(worker):
    claim = worker.claim()
    items = [(claim, 0, []), *[(claim, 0, bytearray(b"x"))] * 70_000]
    awaited = tenure.aio.Worker(worker)
    for call in worker.write_many, worker.read_many, lambda items: asyncio.run(awaited.write_many(items)):
        with pytest.raises(ValueError, match="65,?536"):
            call(items)
    assert claim.read(0, 1) == b"\0"


def test_a_tensor_with_a_shape_but_no_memory_is_refused(worker):
    claim = worker.claim()
    tensor, empty = VersionedTensor(bytearray(8), 4), VersionedTensor(bytearray(8), 0)
    tensor.exported.data = empty.exported.data = 0
    for call in claim.write, claim.read_into:
        call(0, empty)
        with pytest.raises(ValueError, match="no memory"):
            call(0, tensor)


@pytest.mark.parametrize("kind", ["freed", "shrunk"])
def test_a_slice_that_lies_outside_its_storage_is_refused(worker, kind):
    claim, tensor = worker.claim(), VersionedTensor(bytearray(16), 4)
    start, size = tensor.exported.data, 16
    tensor.untyped_storage = lambda: types.SimpleNamespace(data_ptr=lambda: start, nbytes=lambda: size)
    tensor.exported.data += 8
    claim.write(0, tensor)
    start, size = (0, 16) if kind == "freed" else (start, 15)
    tensor.exported.data = start + 8
    for call in claim.write, claim.read_into:
        with pytest.raises(ValueError, match="no memory"):
            call(0, tensor)


def test_a_tensor_whose_negation_is_lazy_is_refused(worker):
    claim, tensor = worker.claim(), VersionedTensor(bytearray(8), 4)
    for call in claim.write, claim.read_into:
        tensor.is_neg = lambda: False
        call(0, tensor)
        tensor.is_neg = lambda: True
        with pytest.raises(ValueError, match="resolve_neg"):
            call(0, tensor)


def structure(*bases, fields, **more):
    return type("Record", bases, {"_fields_": fields, **more})


@pytest.mark.parametrize(
    ("kind", "is_pointer"),
    [
        (ctypes.c_wchar_p, True),
        (ctypes.c_void_p, True),
        (ctypes.py_object, True),
        (ctypes.POINTER(ctypes.c_int), True),
        (ctypes.CFUNCTYPE(None), True),
        (ctypes.c_wchar, False),
        (ctypes.c_uint64, False),
    ],
)
def test_a_ctypes_pointer_is_refused_wherever_it_lies(worker, kind, is_pointer):
    claim = worker.claim()
    fields = [("number", ctypes.c_int), ("value", kind)]
    packed = structure(ctypes.Structure, fields=fields, _pack_=1)
    derived = structure(structure(ctypes.Structure, fields=fields), fields=[("more", ctypes.c_int)])
    union = structure(ctypes.Union, fields=fields)
    for buffer in (kind * 2)(), packed(), memoryview(packed()), derived(), (union * 2)():
        if is_pointer:
            with pytest.raises(TypeError, match="pointers"):
                claim.write(0, buffer)
        else:
            claim.write(0, buffer)
