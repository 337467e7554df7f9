"""Steps the wall clock of one child process, on x86-64 Linux. The host's clock and the executable stay unchanged.

Go reads the time through the vDSO, so libfaketime has no effect, and time namespaces omit CLOCK_REALTIME. Like Chaos Mesh's
TimeChaos, this module replaces clock_gettime in the child's private, copy-on-write mapping of the vDSO.
"""
import os, platform, signal, struct

SECTION_DYNSYM = 11
CODE_BYTES = 64


def find_symbol_offset(image, name):
    (table_offset,), (entry_bytes, section_count) = struct.unpack_from("<Q", image, 40), struct.unpack_from("<HH", image, 58)
    sections = [struct.unpack_from("<IIQQQQIIQQ", image, table_offset + index * entry_bytes) for index in range(section_count)]
    _, _, _, _, start, size, strings_index, _, _, symbol_bytes = next(section for section in sections if section[1] == SECTION_DYNSYM)
    for offset in range(start, start + size, symbol_bytes):
        name_offset, _, _, _, value, _ = struct.unpack_from("<IBBHQQ", image, offset)
        if image.startswith(name + b"\0", sections[strings_index][4] + name_offset):
            return value
    raise RuntimeError(f"the vDSO has no symbol {name}")


def build_code(offset_seconds):
    # mov eax, SYS_clock_gettime; syscall; test edi, edi; jnz end; add qword [rsi], offset_seconds; end: ret
    return bytes.fromhex("b8e4000000 0f05 85ff 7507 488106") + struct.pack("<i", offset_seconds) + b"\xc3"


def set_clock_offset(process, offset_seconds):
    """Makes CLOCK_REALTIME of the subprocess.Popen process differ from the host's by offset_seconds."""
    if platform.machine() != "x86_64":
        raise RuntimeError(f"set_clock_offset needs x86_64, not {platform.machine()}")
    process.send_signal(signal.SIGSTOP)
    if process.returncode is not None:
        raise RuntimeError(f"process {process.pid} has exited with status {process.returncode}")
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    try:
        with open(f"/proc/{process.pid}/maps") as maps:
            addresses, permissions = next(line for line in maps if "[vdso]" in line).split()[:2]
        if not permissions.endswith("p"):
            raise RuntimeError(f"the vDSO mapping has permissions {permissions}; expected a private mapping")
        start, end = (int(address, 16) for address in addresses.split("-"))
        with open(f"/proc/{process.pid}/mem", "r+b", buffering=0) as memory:
            image = os.pread(memory.fileno(), end - start, start)
            if any(image[-CODE_BYTES:]) and not image[-CODE_BYTES:].startswith(build_code(0)[:14]):
                raise RuntimeError(f"the last {CODE_BYTES} bytes of the vDSO are in use")
            entry_address, code_address = start + find_symbol_offset(image, b"__vdso_clock_gettime"), end - CODE_BYTES
            os.pwrite(memory.fileno(), build_code(offset_seconds), code_address)
            os.pwrite(memory.fileno(), b"\xe9" + struct.pack("<i", code_address - entry_address - 5), entry_address)
    finally:
        process.send_signal(signal.SIGCONT)
