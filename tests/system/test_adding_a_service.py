"""The procedure of docs/configuration.md, on running nodes."""

from support.daemons import reload_node, write_config
from support.processes import NodeLauncher
from support.tunnel import make_reply, make_syn


def test_a_service_is_added_to_a_live_fleet_servers_first(fleet, tmp_path, connect_tunnel):
    added_service, added_endpoint = "192.0.2.2:7000-7999", "192.0.2.2:7500"

    def set_services(name, *services):
        write_config(tmp_path / f"{name}.toml", service=[*NodeLauncher.SERVICES, *services])

    def reload_services(name, *services):
        set_services(name, *services)
        assert reload_node(fleet.nodes[name]) == ""

    for name in list(fleet.nodes):
        set_services(name)
        fleet.start_node(name, "--config", tmp_path / f"{name}.toml", services=())
    reload_services("filter1", added_service)
    assert added_service in str(fleet.run_json("insert", "--dry-run", expected_code=1))
    reload_services("filter1")

    reload_services("server1", added_service)
    status, = fleet.run_json("status", "--service", added_service, expected_code=1)
    assert f"does not protect {added_service}" in str(status)
    reload_services("server2", added_service)
    fleet.run_json("status", "--service", added_service)
    reload_services("filter1", added_service)
    assert fleet.run_json("insert", "--dry-run")[0]["safe"]
    syn_ack = connect_tunnel(fleet.nodes["filter1"]).exchange_packet(make_syn(added_endpoint))
    reply = connect_tunnel(fleet.nodes["server2"]).exchange_packet(make_reply(syn_ack, b"hello"))
    assert reply.load == b"hello"
