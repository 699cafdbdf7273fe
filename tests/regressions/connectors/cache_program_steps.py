"""Sends single requests for one action to `poolfs go-cache`, as Go would."""
import base64
import hashlib
import json
import subprocess

ACTION_ID = base64.b64encode(bytes(32)).decode()


class CacheProgram:
    """Each `name` stands for a build host, with a local directory of its own."""

    def __init__(self, cluster):
        self.cluster, self.host = cluster, cluster.start_host()
        cluster.run_command("cache", "create", f"{self.host.path}/cache")

    def run_session(self, name, *messages):
        output = subprocess.run(
            [self.cluster.binary, "go-cache", f"{self.host.url}/cache/go"]
            + ["--local-directory", f"{self.cluster.directory}/{name}"],
            input="".join(json.dumps(message) + "\n" for message in messages),
            stdout=subprocess.PIPE,
            text=True,
            check=True,
            timeout=30,
        ).stdout
        return json.loads(output.splitlines()[-1])

    def put_output(self, name, content):
        output_id = base64.b64encode(hashlib.sha256(content).digest()).decode()
        request = {"ID": 1, "Command": "put", "ActionID": ACTION_ID, "OutputID": output_id}
        self.run_session(
            name, {**request, "BodySize": len(content)}, base64.b64encode(content).decode()
        )

    def get_output(self, name):
        response = self.run_session(name, {"ID": 1, "Command": "get", "ActionID": ACTION_ID})
        return None if response.get("Miss") else open(response["DiskPath"], "rb").read()
