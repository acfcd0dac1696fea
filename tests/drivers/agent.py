"""Executes a Machine's requests, one JSON line each, inside a guest or a namespace."""

import contextlib
import http.client
import json
import subprocess
import sys

TIMEOUT_S = 60

processes = {}


def run_command(command, standard_input):
    result = subprocess.run(command, input=standard_input, capture_output=True, text=True, timeout=TIMEOUT_S)
    return result.returncode, result.stdout, result.stderr


def start_process(command, log_path):
    with open(log_path, "ab") as log:
        process = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", *command], stdin=subprocess.DEVNULL,
                                   stdout=log, stderr=log)
    processes[process.pid] = process
    return process.pid


def send_signal(process_id, signal_number):
    processes[process_id].send_signal(signal_number)


def get_exit_code(process_id):
    return processes[process_id].poll()


def request_path(port, path):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)) as connection:
        with contextlib.suppress(ConnectionError):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()
    return None, ""


if __name__ == "__main__":
    for line in sys.stdin:
        function_name, *arguments = json.loads(line)
        print(json.dumps(globals()[function_name](*arguments)), flush=True)
