"""Builds executables into bin/, against the checkout or against an earlier revision of it.

The runner sets CHECKOUT, and BUILD_CACHE_DIRECTORY, which all cases of a run share."""
import fcntl, hashlib, os, pathlib, runpy, shutil, subprocess, tempfile

MODULE_PATH = "github.com/gulmarfreight/callkernel"
HARNESS_DIRECTORY = pathlib.Path(__file__).resolve().parent
CHECKOUT = pathlib.Path(os.environ["CHECKOUT"])
CACHE_DIRECTORY = pathlib.Path(os.environ["BUILD_CACHE_DIRECTORY"])
# It has no nodes, labels or signals. Its programs get the build tag "legacy".
LEGACY_REVISION = "79e4adc"
# Only the module sqllibraries requires these.
SQL_LIBRARY_PATHS = ("gorm.io", "github.com/pressly/goose")

case_directory = None


def get_case_path(name):
    return case_directory / name


def run_other_case(name):
    """Runs the driver and the program of the case name, which has the form SUBJECT/CASE."""
    global case_directory
    case_directory = HARNESS_DIRECTORY.parent / name
    runpy.run_path(str(case_directory / "case.py"), run_name="__main__")


def get_executable_path(name, revision=None):
    return f"bin/{name}-{revision}" if revision else f"bin/{name}"


def run_go(directory, *arguments):
    subprocess.run(["go", *arguments], cwd=directory, check=True, env={**os.environ, "GOWORK": "off", "GOPROXY": "off"})


def create_once(key, create_entry):
    """Returns the path of the cache's entry key. Only the first caller of a run calls create_entry with the path to create."""
    path = CACHE_DIRECTORY / key
    with open(f"{path}.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not path.exists():
            with tempfile.TemporaryDirectory(dir=CACHE_DIRECTORY) as directory:
                create_entry(incomplete_path := pathlib.Path(directory, key))
                incomplete_path.rename(path)
    return path


def get_library_directory(revision):
    def extract_revision(path):
        path.mkdir()
        archive = subprocess.run(["git", "-C", CHECKOUT, "archive", revision], check=True, stdout=subprocess.PIPE).stdout
        subprocess.run(["tar", "-x", "-C", path], check=True, input=archive)
    return create_once(f"source-{revision}", extract_revision) if revision else CHECKOUT


def list_build_flags(revision, linker_flags=""):
    # With -trimpath, Go's build cache is independent of the directory of an extracted revision. -w omits DWARF, which shortens the link.
    return [f"-ldflags=-w {linker_flags}", *(["-trimpath"] if revision else []), *(["-tags=legacy"] if revision == LEGACY_REVISION else [])]


def create_module(directory, sources, revision=None):
    """Makes directory a module of the Go files sources, which can use only the library's public API. init functions run in the order of sources."""
    library = get_library_directory(revision)
    uses_sql_libraries = any(f'"{path}' in source.read_text() for source in sources for path in SQL_LIBRARY_PATHS)
    modules = [library / "sqllibraries", library] if uses_sql_libraries else [library]
    for index, source in enumerate(sources):
        shutil.copy(source, pathlib.Path(directory, f"{index}-{source.name}"))
    shutil.copy(modules[0] / "go.mod", directory)
    pathlib.Path(directory, "go.sum").write_text("".join((module / "go.sum").read_text() for module in modules))
    run_go(directory, "mod", "edit", "-module=reproduction", f"-require={MODULE_PATH}@v0.0.0", f"-replace={MODULE_PATH}={library}")


def build_program(sources, output="bin/service", revision=None, linker_flags=""):
    """Builds the Go files sources, with those of base/, as one package. A program without a file of the case is built once per run."""
    sources = [*sorted(HARNESS_DIRECTORY.glob("base/*.go")), *sources]

    def build_into(path):
        with tempfile.TemporaryDirectory(dir=".") as directory:
            create_module(directory, sources, revision)
            run_go(directory, "build", "-mod=mod", *list_build_flags(revision, linker_flags), "-o", path, ".")

    os.makedirs("bin", exist_ok=True)
    if all(source.is_relative_to(HARNESS_DIRECTORY) for source in sources):
        key = hashlib.sha256(repr((sources, revision, linker_flags)).encode()).hexdigest()
        shutil.copy(create_once(key, build_into), output)  # No link, since some cases overwrite their executable.
    else:
        build_into(os.path.abspath(output))


def build_cli(revision=None):
    def build_into(path):
        run_go(get_library_directory(revision), "build", *list_build_flags(revision), "-o", path, "./cmd/callkernel")
    os.makedirs("bin", exist_ok=True)
    os.symlink(create_once(f"callkernel-{revision or 'checkout'}", build_into), get_executable_path("callkernel", revision))
