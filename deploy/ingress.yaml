# docs/operate/ingress.md shows how to replace the names in capitals.
id: ingress-THIS_NAME
listen: :8090
directory-urls: [http://HOST_A:8080, http://HOST_B:8080, http://HOST_C:8080]

rtmp-listen: :1935
srt-listen: :9000
# srt-passphrase-file: /etc/bitlark-ingress/srt-passphrase
# tls-cert-file: /etc/bitlark-ingress/tls.crt
# tls-key-file: /etc/bitlark-ingress/tls.key
