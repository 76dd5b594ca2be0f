# docs/operate/install.md shows how to replace the names in capitals.
id: directory-THIS_NAME
region: main
latitude: 0
longitude: 0

listen: :8080
public-url: http://THIS_HOST:8080
# With HTTPS, turn these on and open the port to broadcasters and operators.
# priority-listen: :8443
# priority-url: https://THIS_HOST:8443
peer-listen: :7070
peer-address: THIS_HOST:7070
etcd-endpoints: [https://HOST_A:2379, https://HOST_B:2379, https://HOST_C:2379]
secret-file: /etc/bitlark/cluster-secret

admin-token-file: /etc/bitlark/admin-token
# read-token-file: /etc/bitlark/read-token
# region-map-file: /etc/bitlark/regions.yaml
