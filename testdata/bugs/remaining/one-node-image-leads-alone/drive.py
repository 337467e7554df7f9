"""A service grows from one node to three. The first node returns in a partition on an image from the time of one node, which includes
its directory file. The control gives it the current directory file."""
from cluster import *

def run_old_image():
    payments = create_nodes("payments", 3)
    restored = payments[0]
    write_directory([LISTED_PAYMENTS], [restored])
    restored.start_process()
    restored.get_value("update", Key="before-image")
    restored.stop_process()
    shutil.copytree(restored.data_directory, "image"), shutil.copy("directory.json", "image-directory.json")
    write_directory([LISTED_PAYMENTS], payments)
    start_nodes(payments)
    wait_until_stable(payments).get_value("update", Key="on-three-copies")

    restored.stop_process(), restored.clear_shared_memory()
    shutil.rmtree(restored.data_directory), os.rename("image", restored.data_directory)
    require_condition(measure_commit_delay(payments, "on-majority", 20) is not None, "the other nodes commit")
    isolate_node(restored)
    restored.start_process("-directory", "directory.json" if IS_CONTROL else "image-directory.json", may_fail=True)
    viewed_keys, update_response = restored.list_keys(8), restored.send_command("update", 3, Key="on-image")
    return (viewed_keys is None and "value" not in update_response, "the image answers no View and confirms no Update",
            f"on the image: View={viewed_keys}, Update={update_response}; rows of the majority={wait_for_leader(payments[1:]).list_keys()}")

run_case(run_old_image)
