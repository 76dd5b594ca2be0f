# docs/operate/install.md shows how to replace the names in capitals.
id: server-THIS_NAME
region: main
latitude: 0
longitude: 0

listen: :8081
public-url: http://THIS_HOST:8081
# With HTTPS, turn these on and open the port to broadcasters. Their handshakes then do not wait behind those of resuming viewers.
# priority-listen: :8444
# priority-url: https://THIS_HOST:8444
peer-listen: :7071
peer-address: THIS_HOST:7071
# Give servers that can fail together one name, such as that of their machine or rack. The default is the host of peer-address.
# failure-domain: rack-1
etcd-endpoints: [https://HOST_A:2379, https://HOST_B:2379, https://HOST_C:2379]
secret-file: /etc/bitlark/cluster-secret

data-dir: /var/lib/bitlark/server
# About 90% of the link's rate. A value that is too high makes viewers skip segments.
capacity-mbps: 900
