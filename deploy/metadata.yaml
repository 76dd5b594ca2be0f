# docs/operate/install.md shows how to replace the names in capitals.
id: metadata-THIS_NAME
listen: :8082
client-url: https://THIS_HOST:2379
peer-url: https://THIS_HOST:2380
initial-cluster: metadata-a=https://HOST_A:2380,metadata-b=https://HOST_B:2380,metadata-c=https://HOST_C:2380
secret-file: /etc/bitlark/cluster-secret
data-dir: /var/lib/bitlark/metadata
